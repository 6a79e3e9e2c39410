# Responses of 64 KiB had no overload control

**Found by** a model tester. At 1.6 times the link's rate, goodput was 1% of the capacity. Nothing was refused; the calls ran and ended `timeout` and `executed`.

**Cause.** The server leaves transfers of up to 66 KiB to the client, which sheds calls only after an untransmitted one has failed. Each call got its slot just before its deadline, so none did.

**Fix.** A timeout during a pull counts too, if calls wait for the session's slots. In virtual time the goodput rises from 446 to 872 of about 900 per second.

**Test.** `LargeMessageOverload.ShortResponsesKeepTheLinkUseful`.
