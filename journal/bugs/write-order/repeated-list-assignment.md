# The second attempt of a list assignment reordered the list

Found by an independent model tester (write order). A client wrote `l = [1, 7]`, another appended 8, and a second attempt of the assignment left [8, 1, 7], in 20 of 20 lists.
It also restores elements that the other client has removed or replaced.

## Cause

Only a higher timestamp supersedes a write or moves later elements behind its own. The attempt keeps the other client's elements, and adds all of its own after them.

## Attempt

`OvertakeCheck.checkListEdits` gave an assignment `WriteTimeout` if its range retained an applied attempt of it, and another client had since appended, set or removed an element of that list.
All 480 lists of the reproduction were then correct, and the tests of apply passed. An attempt after the eviction of the first still restored a removed element.

The change was withdrawn, because it alters apply and its validation was incomplete: the cluster simulation did not finish in time, and a fuzzer of list writes failed in 1 of 3,668 groups.
That group had no repeated assignment, and matches [another bug](index-write-between-reordered-appends.md).

Succeeding without effect is no alternative: with a coarse clock, a deliberate repetition has the same timestamp, and would be lost.

## Test

`OvertakenWriteTest.repeatedAssignmentKeepsTheListEditOfAnotherWriter`, which passes since [lists store their history](../../design/list-order.md).
