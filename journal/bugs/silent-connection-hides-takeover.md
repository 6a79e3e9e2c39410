# A silent connection without calls hid a takeover

**Found** by `crpc-simulate --limits`, with seed 3217. Version 0.2.0 has the same rule.

**How it showed.** The primary was killed just after it had answered a large call, and a backup served 50 ms later. Every call of that client timed out in its queue until the dead process was restarted, 1.5 s later.

**Cause.** The watermark that releases a large response leaves at once. It found the primary dead, so the connection was silent before the next call, and transmitted none. A stall needed either an old transmitted call, or queued calls without an open connection.
Neither applied, so the client never asked the backups.

**Fix.** A silent connection without a transmitted call does not count as open. It costs nothing while the primary answers.

**Test.** `CallsThatASilentConnectionDoesNotTransmitCauseAWatch`. Its first version had no pause between 0 and 300 ms, and passed without the fix.
