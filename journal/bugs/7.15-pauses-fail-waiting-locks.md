# 7.15 Repeated short pauses failed waiting Lock calls

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Members paused in turn for 450 ms. Ten Lock calls through the proxy failed within 40 s.

## Cause

Each move counted as a failed attempt, and took one of the 16 entries in the list of attempts.

## Fix

Moves no longer count as failures. From the fourth, a move needs a longer fault, doubling from 0.2 s, so moves never fill the list. Dropping the oldest ID was rejected: the client cannot know that its put was revoked.

## Cost

A call that has moved often in the last 25 minutes leaves a silent member later.

## Test

`TestLockSurvivesRepeatedShortFaults`.
