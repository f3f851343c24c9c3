# 2.12 One member's wrong store date makes the others refuse writes

Status: fixed

## Found by

The project had recorded it. An independent tester (a model) reproduced it.

## How it showed

One member reached the store through a gateway whose `Date` was an hour ahead. The others refused half of the writes with request IDs.

## Cause

A member trusted the `Date` header after at most 15 s. It moved the log's date ahead again after every correction.

## Fix

The client compares the `Date` of its recent PUTs with their `LastModified` in later listings. If that and the host's clock both say that the header is ahead, it subtracts the lead.
The self-test provides such a pair before the member writes an entry. The host's clock alone was [rejected earlier](../store-date.md).
An endpoint that also reports wrong modification times is a store with a wrong date, and is handled as before.

## Independent check

An independent tester (a model) of the fix found that a gateway whose `Date` was behind made 6-7% of the writes on a healthy member time out, as in release 0.2.
The client now corrects both directions. A slow PUT or an overwrite also makes `LastModified` later, so only a quick PUT of a new key shows that the header is behind.

## Cost

No further request.

## Test

`TestSelfTestCorrectsDateOfGatewayButNotOfStore` in `internal/objectstore`.
