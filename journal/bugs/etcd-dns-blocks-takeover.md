# An unanswered DNS lookup for one etcd member blocked takeovers for 16 s

**Found by** a model tester, with the script `etcd-dns-blocks-takeover`.

**Cause.** When a request times out, libcurl's threaded resolver joins its `getaddrinfo` thread inside `curl_multi_perform`. One thread serves all members, so it stood still for 18 s of every 20.

**Fix.** `HostLookup` resolves each name on a detached thread, and libcurl gets the last known addresses through `CURLOPT_RESOLVE`. A member also keeps its address through an outage of DNS.
In the script the gap is now 53 ms (one run). `CURLOPT_QUICK_EXIT` would have been shorter, but needs libcurl 7.87, and would start a thread for each attempt.

**Cost.** A changed address is noticed after up to 20 s, or about a second after an attempt has failed.

**Tests.** `HedgedHttpClient.UnansweredLookupOfOneMemberDelaysNoRequestToAnother` and `MemberKeepsItsAddressWhileLookupsFail`, which replace `getaddrinfo`.
