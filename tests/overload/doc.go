// Package overload tests real members under more load than they sustain, through
// an outage of the store, and with a disk or a processor that is too slow.
package overload
