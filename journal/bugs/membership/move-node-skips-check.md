# `move-node` skipped its check for a running original

**Found by** an independent model tester (clients).

**How it showed.** A copy took the id of its running original with exit code 0 if its `admin-password` had mode 0644, its `ca.crt` was of another authority, or its file omitted `require_credentials`.

**Cause.** `NodeMover.isRunning` took unusable credentials and each failed request [but status 401](move-node-after-password-change.md) for a stopped node.

**Fix.** The command asks the old address without TLS, and then with it, whatever the copy's setting is. It refuses if a node shows an untrusted certificate, and reports unusable credentials.
A refused connection needs no credentials.

**Rejected.** Refusing whenever the old address accepts a connection. A proxy in front of a stopped node does that too.

**Test.** The three `copyWith...` cases of `CopiedClusterTest` failed before.

**Cost.** An old address that drops packets takes two connection timeouts, 4 s. An [unused password file](move-node-refuses-unused-password.md) can cause a refusal.

**Open.** A copy without `admin-password` cannot read the id of an original that uses TLS, and takes it. `CopiedClusterTest.copyWithoutAPasswordFileCannotTakeTheIdOfANodeWithTls` is expected to fail. No fix was attempted.
