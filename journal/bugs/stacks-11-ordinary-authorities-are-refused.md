# stacks-11: ordinary authorities are refused

## How it showed

A tester of older libraries and certificates found it. A head refuses authorities that OpenSSL accepts, such as one that signs with SHA-512, has a P-521 key or has a critical constraint. The message does not name the cause.

## Cause

The library that verifies certificates supports fewer algorithms and extensions than OpenSSL does.

## Fix

The errors now name what is not supported, and what to use instead. Such authorities are still refused, since `rustls-webpki` with `ring` cannot verify them.

## Tests

`its_certificates_are_as_the_manual_says`.
