# `recover` counted two copies of one directory as two members

**Found** by a model tester, with the script `recover-counts-one-directory-twice`.

**How it showed.** A deposed primary's directory was the only survivor, and the operator restored it on several machines. The tool executed its last entries without asking, and 18 to 22 calls took effect that had ended as `not_executed`.

**Cause.** An entry counts as decided if a second member has it. The test for that accepted a copy of any member's directory, including the best copy's own.

**Fix.** A directory with the same origin as the best copy's is no second member. It costs nothing but the operator's choice.

**That rule no longer exists.** Commit a05a5977 [deleted it](recover-takes-a-joiner-for-a-member.md), together with this fix: the number of copies now decides no entry. The test remains.

**Test.** `CopiesOfOneDirectoryDecideNoEntry`.
