# A node offered Snappy although it could not load it

**Found by** an independent model tester (assumptions).

**How it showed.** With a temporary directory that was mounted `noexec`, every node closed the connections of a Python client that had chosen Snappy.

**Cause.** The library is unpacked at its first use, and the list of algorithms was constant.

**Fix.** The first handshake loads the library, and a node offers Snappy only if that has succeeded.

**Test.** `UnavailableSnappyTest`.

**Cost.** Every node with clients loads that library.
