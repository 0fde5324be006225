# A revoked role or grant returned after `recover-metadata`

**Found by** several independent model testers.

**How it showed.** Feature version 7 merges the revocations that other survivors know into the recovered metadata. That failed in five ways: [no running survivor knew](outdated-recovery-restores-role.md),
[a removed one could not deliver them](removed-survivor-sends-no-revocations.md), [a view was renamed](missed-revocation-on-renamed-view.md), [a second recovery undid them](second-recovery-undoes-missed-revocation.md),
or [they revoked a new grant](returning-node-revokes-new-grant.md).

**Cause.** The cluster tried to infer changes whose record may be lost with the majority.

**Fix.** From feature version 8 on, a recovery marks every role as suspended, and records no roles from which a survivor could compute revocations. The mark is a field of the role, so it travels with the role lease and survives restarts.
A suspended role gets `Unavailable`, status 503, or a closed login, which drivers retry. So do unknown names and wrong passwords, because the recovery may have lost their changes, and the Python driver never retries a refused login.
`admin` corrects the roles, and `confirm-roles` clears the marks. A suspended role does not count as the last superuser, so it can be dropped.

**Cost.** The disaster procedure has one more step, and its outage is that much longer. The merging stays for clusters that are not finalized, with its faults, and can be deleted with version 7.

**Tests.** `RevocationTest.recoveredNodeHonoursNoRoleWhoseDropAStoppedSurvivorHas`, the tests of `OutdatedMetadataRecoveryTest` without the tag of version 7, `LoginTest.suspendedRoleGetsRetryableErrorsUntilItsConfirmation`.
