# YAML's implicit types changed sites and racks

**Found by** an independent model tester (operator tools).

**How it showed.** `site: no` became `false`, and `rack: 1.10` became `1.1`.

**Cause.** The parser converted each scalar to a Boolean, number or date, which the settings turned into text again.

**Fix.** Scalars keep their text. Boolean settings accept YAML's other spellings themselves.

**Test.** `ConfigurationFileTest.keepsTheTextOfAValueThatLooksLikeAnotherType`.

**Cost.** A member with such a value changes its site or rack at the upgrade, unless the file is corrected first.
