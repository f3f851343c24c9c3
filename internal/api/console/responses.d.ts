// The fields of the gateway's responses that the console reads. Zero values are absent, 64-bit integers are strings, and bytes are base64.
type Integer = string;
type Base64 = string;

interface Page { next_page_token?: string; total_count?: Integer }
interface Coverage { missing?: { name?: string; error?: string }[] }
interface KeyValue { key: Base64; value?: Base64; mod_revision: Integer; version: Integer; lease?: Integer }
interface Lease { id: Integer; granted_ttl?: Integer; remaining_ttl?: Integer; keys?: Base64[]; has_more_keys?: boolean }
interface Candidate { lease?: Lease; date?: Integer; user?: string; address?: string }
interface Problem { key: string; description: string }

interface UsageRow {
  name?: Base64;
  calls?: number; writes?: number; reads?: number; bytes?: number; events?: number; throttled?: number; refused?: number;
  peak_date?: Integer;
}

interface Change {
  date?: Integer; revision: Integer; is_deletion?: boolean; value_bytes?: Integer; command?: string; user?: string; address?: string;
}

interface MemberStatus {
  name: string; zone: string; version: string; state: string; applied_position: number; lag: number; call_latency_seconds: number; slow_reason?: string;
  statistics?: Record<string, number>;
  download?: { local_bytes: number; total_bytes: number; remaining_seconds: number };
}

interface ClusterStatus {
  cluster_id: string;
  members: MemberStatus[];
  log: { gaps: Problem[] | null };
  requests: { puts_per_second: number; gets_per_second: number };
  dollars_per_month: number;
  space?: { quota_bytes: number; used_bytes: number; alarms: { type: string; cause: string }[] | null };
  stops?: Problem[];
  missing_links?: { from: string; to: string }[];
  pending_upgrade?: { feature_version: number; max_feature_version: number };
}

interface Responses {
  'auth/authenticate': { token: string };
  'kv/range': { header: { revision: Integer }; kvs?: KeyValue[]; more?: boolean; count?: Integer };
  'tailrace/session': { user?: string; is_operator?: boolean; store_date: Integer };
  'tailrace/status': { status: ClusterStatus };
  'tailrace/usage': { total?: UsageRow; users?: UsageRow[]; hosts?: UsageRow[]; prefixes?: UsageRow[]; coverage?: Coverage };
  'tailrace/changes': Page & { changes?: Change[]; omitted_revision?: Integer };
  'tailrace/locks': Page & { store_date: Integer; locks?: { name?: Base64; holder: Candidate; waiters?: Candidate[]; waiter_count?: Integer }[] };
  'tailrace/leases': Page & { leases?: Lease[] };
  'tailrace/watchers': Page & { groups?: { key?: Base64; range_end?: Base64; user?: string; host?: string; count: Integer }[]; coverage?: Coverage };
}
