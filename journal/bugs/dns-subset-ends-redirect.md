# A DNS server that answers with subsets ended every redirect

**Found by** a model tester, as a regression of the [fix for late redirects](late-redirect.md). A host name had 16 replicas, and each answer had 8 of them. The replicas redirected to
an unlisted primary. About 60% of the calls of a retrying session failed with `redirected`, and it made 185 lookups a second. A changed record also moved a stream's calls off the target.

**Cause.** A lookup that returned another set of addresses ended a redirect. The handshake with the target starts a lookup, so each redirect ended itself.

**Fix.** The rule is deleted: only `set_addresses` is a change of the name. A client cannot tell a new record from another subset of the old one.
Skipping the target's lookup was rejected, because the background lookup would still end the redirect every 10 s.

**Cost.** A DNS change does not take a session away from a live target that accepts its calls. That target must redirect, drain or stop.

**Tests.** `RedirectTest.RedirectOutlivesLookupsThatReturnOtherAddresses` and `RedirectAppliesAlthoughALookupReturnedOtherAddressesDuringItsAttempt`.
`SessionReturnsToAChangedDnsRecordWhenTheAddressIsSilent` guards the way back.
