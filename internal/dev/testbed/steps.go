//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// runSteps executes one step for each line of input on the preloaded cluster, until "exit" or the end of input:
//
//	load LABEL SCALE WARM_UP DURATION PROFILE_TIME
//	writes SCALE
//	flags MEMBER_FLAGS...
//	restart|restart-capped|wipe BINARY [NAME=VALUE...]
//	sleep DURATION
//	link MBPS
//	wait TEXT_IN_THE_LOG...
func (b *bed) runSteps(ctx context.Context, input io.Reader, report func(result) error) error {
	for lines := bufio.NewScanner(input); lines.Scan() && lines.Text() != "exit" && ctx.Err() == nil; {
		fields := strings.Fields(lines.Text())
		if len(fields) < 2 {
			continue
		}
		fmt.Printf("== %s step: %s\n", time.Now().Format("15:04:05.000"), lines.Text())
		err := b.runStep(ctx, fields[0], fields[1:], report)
		fmt.Printf("== %s done: %s (member PID %d, error %v)\n", time.Now().Format("15:04:05.000"), lines.Text(), b.member.PID(), err)
	}
	return ctx.Err()
}

func (b *bed) runStep(ctx context.Context, verb string, arguments []string, report func(result) error) error {
	switch verb {
	case "load":
		if len(arguments) != 5 {
			return fmt.Errorf("load has %d arguments, expected 5", len(arguments))
		}
		scale, err := strconv.ParseFloat(arguments[1], 64)
		for index, target := range []*time.Duration{&b.warmUp, &b.duration, &b.profileTime} {
			var parseErr error
			*target, parseErr = time.ParseDuration(arguments[2+index])
			err = errors.Join(err, parseErr)
		}
		if err != nil {
			return err
		}
		r, err := b.measureScale(ctx, arguments[0], scale, noNoise)
		if err != nil {
			return err
		}
		return report(r)
	case "writes":
		scale, err := strconv.ParseFloat(arguments[0], 64)
		return errors.Join(err, b.setLogOnlyScale(ctx, scale*memberCount/(memberCount-1.0)))
	case "flags":
		b.memberFlags = strings.Join(arguments, " ")
		return nil
	case "sleep":
		duration, err := time.ParseDuration(arguments[0])
		return errors.Join(err, b.sleepUntil(ctx, time.Now().Add(duration)))
	case "link":
		return b.capStoreLink(ctx, arguments[0])
	case "wait":
		return b.waitForMessage(ctx, strings.Join(arguments, " "))
	case "restart", "restart-capped", "wipe":
		return b.replaceMember(ctx, verb, arguments[0], arguments[1:])
	}
	return fmt.Errorf("unknown step %q", verb)
}

// capStoreLink limits what the store sends to the member, in megabits per second.
func (b *bed) capStoreLink(ctx context.Context, mbps string) error {
	_ = runCommandLines(ctx, "tc qdisc delete dev veth0 root") // There is none at first.
	return runCommandLines(ctx, "tc qdisc add dev veth0 root handle 1: htb",
		"tc class add dev veth0 parent 1: classid 1:1 htb rate "+mbps+"mbit burst 512k cburst 512k quantum 65536",
		"tc qdisc add dev veth0 parent 1:1 bfifo limit 2500000",
		fmt.Sprintf("tc filter add dev veth0 parent 1: protocol ip u32 match ip sport %d 0xffff flowid 1:1", storePort))
}

// waitForMessage returns once the member logs text again.
func (b *bed) waitForMessage(ctx context.Context, text string) error {
	countMessages := func() int {
		output, _ := os.ReadFile(b.getLogPath(memberName)) // After an error, the next poll reads it again.
		return strings.Count(string(output), text)
	}
	startCount := countMessages()
	return b.waitUntil(ctx, "the member logs "+text, drainTimeout, func() bool { return countMessages() > startCount })
}

func (b *bed) replaceMember(ctx context.Context, verb, executable string, environment []string) (err error) {
	delete(b.servers, memberName)
	prefix := append([]string{"env"}, environment...)
	if verb == "wipe" {
		b.member.Kill()
		err = os.RemoveAll(b.getMemberDirectory())
	} else if stopErr := b.member.Stop(startTimeout); stopErr != nil {
		fmt.Println("the member stopped with an error:", stopErr)
	}
	if verb == "restart-capped" {
		prefix, err = slices.Concat(b.limitPrefix, prefix), evictFiles(b.getMemberDirectory())
	}
	if err != nil {
		return err
	}
	b.executable = executable
	start := time.Now()
	if err := b.startMember(ctx, prefix, b.memberCores); err != nil {
		return err
	}
	fmt.Printf("%s after %s: serves after %.2f s\n", executable, verb, time.Since(start).Seconds())
	return b.waitForLinks(ctx)
}
