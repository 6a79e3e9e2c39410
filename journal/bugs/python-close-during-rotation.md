# Python: calls ran after `close` while another thread changed the keys

**Found by** a model tester. With one server paused, over 20,000 calls that were submitted after `Client.close()` had returned still ran.

**Cause.** `close` only dropped its reference to the client. `set_credentials` holds another one, and can wait 0.5 s for a server. A second `close` on another thread returned early in the same way.

**Fix.** `close` waits until the client is destroyed. A child that is forked meanwhile treats the client as inherited.

**Cost.** Such a `close` takes as long as `set_credentials`.

**Test.** `test_close_during_set_credentials_refuses_later_calls`.
