//go:build clients

package clients_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const chartDirectory, chartStore = "../../deploy", devcluster.StoreURL + "-chart"

var requiredValues = []string{"--set", "store=" + chartStore + ",image.repository=tailrace,tls.secretName=member-tls"}

// container has the fields from which the test starts a process, as a kubelet would.
type container struct {
	Args           []string
	Env            []struct{ Name, Value string }
	ReadinessProbe struct{ HTTPGet struct{ Path string } }
}

func (k kubectl) getContainer(object string) (parsed container, err error) {
	output, err := k.run("get " + object + " --output jsonpath={.spec.template.spec.containers[0]}")
	if err != nil {
		return parsed, err
	}
	return parsed, json.Unmarshal([]byte(output), &parsed)
}

// buildCommandLine replaces the pairs of strings in replacements, which stand for the pod's variables, volumes and network.
func (c container) buildCommandLine(executable string, replacements ...string) []string {
	commandLine := []string{"env", "AWS_ACCESS_KEY_ID=" + devcluster.AccessKey}
	for _, variable := range c.Env {
		commandLine = append(commandLine, variable.Name+"="+variable.Value)
	}
	commandLine = append(commandLine, executable)
	for _, argument := range c.Args {
		commandLine = append(commandLine, strings.NewReplacer(replacements...).Replace(argument))
	}
	return commandLine
}

func waitForProbe(t *testing.T, process *devcluster.Process, url string) {
	waitForOutput(t, process, "200 OK", func() (string, error) {
		response, err := http.Get(url)
		if err != nil {
			return "", err
		}
		return response.Status, response.Body.Close()
	})
}

// defineMonitoringResources stands in for the Prometheus operator, and accepts any fields.
func defineMonitoringResources(t *testing.T, client kubectl) {
	for _, kind := range []string{"PodMonitor", "PrometheusRule"} {
		path, plural := filepath.Join(t.TempDir(), "definition.yaml"), strings.ToLower(kind)+"s"
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: %s.monitoring.coreos.com},
 spec: {group: monitoring.coreos.com, scope: Namespaced, names: {plural: %[1]s, kind: %s}, versions: [{name: v1, served: true, storage: true,
 schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`, plural, kind), 0o600))
		client.requireSuccess("create --filename " + path)
		client.requireSuccess("wait --for condition=Established --timeout 3m --filename " + path)
	}
}

func TestChartInstallsAndItsContainersServe(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1, Settings: command.DefaultSettings()})
	server, client := startAPIServer(t, cluster, enableTLS(t, cluster))
	client.requireSuccess("create namespace test")
	defineMonitoringResources(t, client)
	runHelm := func(arguments ...string) error {
		_, err := runProgram(t.Context(), "helm", slices.Concat(arguments, client.helmFlags)...)
		return err
	}
	values := slices.Concat(requiredValues, []string{"--set", strings.Join([]string{
		"init.store=" + chartStore, "clusterName=chart", "extraArgs={--memory-mib=512}", "env[0].name=TAILRACE_S3_ENDPOINT", "env[0].value=" + cluster.Store.Endpoint,
		"serviceAccount.annotations.role=bucket", "autoscaling.enabled=true", "monitoring.enabled=true", "monitoring.dashboard=true",
		"proxy.enabled=true", "proxy.tlsSecretName=proxy-tls", "proxy.shareCertificate=true",
	}, ",")})

	installed := make(chan error, 1)
	go func() { installed <- runHelm(append([]string{"install", "tailrace", chartDirectory}, values...)...) }()
	waitForOutput(t, server, "job.batch/tailrace-init", func() (string, error) {
		if len(installed) > 0 {
			t.Fatalf("helm ended before the job: %v", <-installed)
		}
		return client.run("get jobs --output name")
	})
	require.Equal(t, "bucket", client.requireSuccess("get serviceaccount tailrace --output jsonpath={.metadata.annotations.role}"))
	initialization := testassert.RequireOK(client.getContainer("job/tailrace-init"))(t).buildCommandLine(testtool.BuildTailrace(t))
	job := exec.CommandContext(t.Context(), initialization[0], initialization[1:]...)
	job.Env = devcluster.BuildEnvironment(devcluster.AccessKey)
	output, err := job.CombinedOutput()
	require.NoError(t, err, string(output))
	// A tool that renders the chart itself runs the job at each sync.
	repeatedJob := exec.CommandContext(t.Context(), initialization[0], initialization[1:]...)
	repeatedJob.Env = job.Env
	output, err = repeatedJob.CombinedOutput()
	require.NoError(t, err, string(output))
	require.NotEqual(t, "0", client.requireSuccess("get job tailrace-init --output jsonpath={.spec.backoffLimit}"))
	client.requireSuccess(`patch job tailrace-init --subresource status --patch {"status":{"startTime":"2026-01-01T00:00:00Z","completionTime":"2026-01-01T00:00:01Z","succeeded":1,` +
		`"conditions":[{"type":"SuccessCriteriaMet","status":"True"},{"type":"Complete","status":"True"}]}}`)
	require.NoError(t, <-installed)
	client.requireSuccess("get serviceaccount/tailrace service/tailrace pdb/tailrace hpa/tailrace podmonitor/tailrace configmap/tailrace-dashboard")
	require.Empty(t, client.requireSuccess("get service tailrace --output jsonpath={.spec.publishNotReadyAddresses}"))
	require.Equal(t, "true", client.requireSuccess("get service tailrace-stale --output jsonpath={.spec.publishNotReadyAddresses}"))
	require.Equal(t, "TailraceUnavailable", client.requireSuccess("get prometheusrule tailrace --output jsonpath={.spec.groups[0].rules[0].alert}"))

	// The certificate names 127.0.0.1 as it would the Service.
	authority := testcert.NewAuthority(t)
	identity := authority.Issue(t, "tailrace")
	secretFiles := []string{"/tls/ca.crt", authority.CertificateFile, "/tls/tls.crt", identity.CertificateFile, "/tls/tls.key", identity.KeyFile}
	member, subnet := testassert.RequireOK(client.getContainer("deployment/tailrace"))(t), fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	require.Contains(t, member.Args, "--min-free-disk-percent=10")
	member.Args = append(member.Args, "--min-free-disk-percent=0") // This machine's disk may be fuller.
	var serviceAddress string
	for index, zone := range []string{"a", "b", "c"} {
		podIP := fmt.Sprint(subnet, index+1)
		serviceAddress = teststore.ReserveAddress(t)
		process := startServer(t, "member-"+zone, member.buildCommandLine(testtool.BuildTailrace(t), append(secretFiles,
			"$(POD_IP)", podIP, "$(POD_NAME)", "pod-"+zone, "$(POD_ZONE)", zone, "/data", t.TempDir(), "127.0.0.1:2379", serviceAddress)...)...)
		waitForProbe(t, process, "http://"+podIP+":2381"+member.ReadinessProbe.HTTPGet.Path)
	}
	proxy, proxyAddress := testassert.RequireOK(client.getContainer("daemonset/tailrace-proxy"))(t), teststore.ReserveAddress(t)
	process := startServer(t, "proxy", proxy.buildCommandLine(testtool.BuildProxy(t), append(secretFiles,
		"$(POD_ZONE)", "a", "tailrace.test.svc:2379", serviceAddress, "127.0.0.1:2379", proxyAddress)...)...)
	waitForProbe(t, process, "http://"+proxyAddress+proxy.ReadinessProbe.HTTPGet.Path)
	etcd, answeringMembers := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{proxyAddress}}), map[uint64]string{}
	for _, listed := range testassert.RequireOK(etcd.MemberList(t.Context()))(t).Members {
		answeringMembers[listed.ID] = listed.Name
	}
	testassert.WaitUntil(t, "the proxy finds the pod of its zone", func() bool {
		return answeringMembers[testassert.RequireOK(etcd.Put(t.Context(), "key", "value"))(t).Header.MemberId] == "pod-a"
	})

	// No controller runs here, so a job would keep helm waiting.
	require.NoError(t, runHelm(slices.Concat([]string{"upgrade", "tailrace", chartDirectory}, values, []string{"--set", "store=s3://mistyped/prefix,ipFamily=IPv6"})...))
	require.NoError(t, runHelm("rollback", "tailrace", "1"))
	require.Empty(t, client.requireSuccess("get jobs --output name"))

	// Enabling autoscaling, and upgrading under it, keep the number of pods.
	upgrade := slices.Concat([]string{"upgrade", "tailrace", chartDirectory}, values)
	require.NoError(t, runHelm(slices.Concat(upgrade, []string{"--set", "autoscaling.enabled=false"})...))
	require.NoError(t, runHelm(upgrade...))
	require.Equal(t, "3", client.requireSuccess("get deployment tailrace --output jsonpath={.spec.replicas}"))
	client.requireSuccess("scale deployment tailrace --replicas 5")
	require.NoError(t, runHelm(upgrade...))
	require.Equal(t, "5", client.requireSuccess("get deployment tailrace --output jsonpath={.spec.replicas}"))
}

func TestChartRefusesBadValues(t *testing.T) {
	t.Parallel()
	render := func(values ...string) (string, error) {
		return runProgram(t.Context(), "helm", append([]string{"template", "tailrace", chartDirectory}, values...)...)
	}
	require.NotContains(t, testassert.RequireOK(render(requiredValues...))(t), "kind: Job")
	testassert.RequireOK(runProgram(t.Context(), "helm", append([]string{"lint", "--strict", chartDirectory}, requiredValues...)...))(t)
	for value, message := range map[string]string{
		"store=bucket": "store", "tls.secretName=": "secretName", "replica=5": "replica", "init.store=s3://other/prefix": "init.store is", "proxy.enabled=true": "proxy.tlsSecretName",
	} {
		_, err := render(append(slices.Clone(requiredValues), "--set", value)...)
		require.Error(t, err, value)
		_, cause, _ := strings.Cut(err.Error(), "Error: ")
		require.Contains(t, cause, message)
	}
}
