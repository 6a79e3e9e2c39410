# Attachments

Protocol Buffers copies a large field when it encodes and when it decodes. With 4 MB messages, stubs reached 0.66 to 0.79 of the rate of raw calls.

## Options

| Option | Verdict |
|---|---|
| The typed message travels as metadata, and the attachment as the request | Rejected on paper: responses have no metadata, and its size is limited |
| Spare room behind a `Buffer`'s bytes takes the encoded message | Rejected on paper: the core would not change, but a second concurrent call with the same `Buffer`, as in a fan-out, needs a copy |
| A second `Buffer` in `Submission` and `Reply` | Rejected on paper: every size limit, queue and adapter would need it, and one that forgot would truncate a message silently |
| **A `Buffer` of two pieces, which has a size but no address** | Kept. Limits, queues and retries see one large message. Only the copy into a datagram reads the pieces |

A session or call context must state that it accepts such a `Buffer`. The others, such as an interceptor that sees the bytes, get one copy by default.
The receiver reassembles one message, and the attachment is a range of it.

In a stub, the attachment is a `bytes` field with a reserved name. Fields may come in any order, so the C++ sender writes it last, and its receiver skips to it.
Other languages therefore need no change. A custom option would have needed an import in every `.proto` file, and `ctype = CORD` would have changed existing stubs.

## Result

`bench/run idiomatic/large`: calls/s, the median (worst) of three runs of about 0.5 s. The raw style writes each message afresh, which is one copy; the attachment is one shared `Buffer`.

| Host | Direction | Raw | Stubs | With an attachment |
|---|---|---|---|---|
| Slow, idle apart from another benchmark | Requests | 314 (270) | 278 (274) | 330 (308) |
| | Responses | 398 (322) | 277 (251) | 362 (346) |
| Fast, compiling | Requests | 817 (527) | 552 (475) | 729 (705) |
| | Responses | 682 (652) | 484 (467) | 1,000 (665) |
