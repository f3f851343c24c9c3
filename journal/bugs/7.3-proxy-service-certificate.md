# 7.3 With a certificate for the Service's name, the proxy had no failover

Status: fixed

## Found by

An independent tester (a model) that followed the manual as a user.

## How it showed

One paused member failed puts and lost renewed leases. The proxy logged nothing.

## Cause

Discovered members were verified against their advertised IP addresses, which the certificate does not name.

## Fix

A discovered endpoint has one address entry for its own host and one for each configured host. gRPC tries them in order, with its standard verification. The proxy logs why it cannot use an endpoint.

## Cost

One failed handshake for each connection to such a member.

## Test

`TestDiscoveredMemberNeedsCertificateOfItsOwnOrConfiguredHost`.
