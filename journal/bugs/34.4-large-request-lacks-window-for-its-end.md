# 34.4 Requests of 256 KiB or more hang with many Node clients

Status: fixed. Found by an independent model's check. Release 0.4 has it too.

**Symptom.** Without any fault, every unary request of 256 KiB or more from `@grpc/grpc-js` 1.8.22 to 1.14.0, or from curl with a streamed body, hung until its deadline. The tests pin 1.14.7, which hid it.

**Cause.** The member extended the stream's window to exactly the message's length. Those clients end the stream with an empty frame, which nghttp2 does not send at a window of 0.

**Fix.** One more byte.

**Test.** `TestLargeRequestLeavesWindowForItsEnd` in `internal/api/transport`.
