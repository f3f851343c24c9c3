package proxy_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestCheckStaleMonotonic(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ProxyPeerLinks: true, Faults: testcluster.NewReferenceFaults(t)})
	url := "http://" + teststore.ReserveAddress(t)
	p := c.StartProxy(c.Endpoints(), "--listen-stale-read-urls", url, "--zone", c.Members[0].Zone)
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	defer cancel()
	var group sync.WaitGroup
	var highest, reads, backs atomic.Int64
	for _, member := range c.Members {
		writer := member.NewClient()
		group.Go(func() {
			for ctx.Err() == nil {
				call, end := context.WithTimeout(ctx, time.Second)
				_, _ = writer.Put(call, "key", "v")
				end()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	for index := range 6 {
		stale := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{url}})
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
				floor, seen := highest.Load(), int64(0)
				call, end := context.WithTimeout(ctx, 2*time.Second)
				switch index % 3 {
				case 0:
					if r, err := stale.Get(call, "key"); err == nil && len(r.Kvs) > 0 {
						seen = r.Kvs[0].ModRevision
					}
				case 1:
					if s, err := pb.NewKVClient(stale.ActiveConnection()).RangeStream(call, &pb.RangeRequest{Key: []byte("key")}); err == nil {
						if r, err := s.Recv(); err == nil && len(r.RangeResponse.Kvs) > 0 {
							seen = r.RangeResponse.Kvs[0].ModRevision
						}
					}
				case 2:
					if r, err := http.Post(url+"/v3/kv/range", "application/json", strings.NewReader(`{"key":"a2V5"}`)); err == nil {
						var d struct {
							Kvs []struct {
								R int64 `json:"mod_revision,string"`
							}
						}
						if json.NewDecoder(r.Body).Decode(&d) == nil && len(d.Kvs) > 0 {
							seen = d.Kvs[0].R
						}
						r.Body.Close()
					}
				}
				end()
				if seen == 0 {
					continue
				}
				reads.Add(1)
				if seen < floor && backs.Add(1) < 5 {
					t.Errorf("kind %d read %d after %d", index%3, seen, floor)
				}
				for old := highest.Load(); seen > old && !highest.CompareAndSwap(old, seen); old = highest.Load() {
				}
			}
		})
	}
	round := 0
	for ; ctx.Err() == nil; round++ {
		memberFaults["cut off"](c, c.Members[round/2%3])
		time.Sleep(3 * time.Second)
		if round%2 == 0 {
			p.Kill()
			p.Start()
		}
		time.Sleep(2 * time.Second)
		c.HealPeerLinks()
		c.HealStore()
		time.Sleep(2 * time.Second)
	}
	group.Wait()
	t.Logf("RESULT rounds %d reads %d back %d highest %d", round, reads.Load(), backs.Load(), highest.Load())
}
