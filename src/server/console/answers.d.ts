// The parts of the HTTP API's answers that the console uses. docs/openapi.json has the whole.

interface Rights {
  read: string[];
  append: string[];
  signal: string[];
  admin: boolean;
}

interface LogRecord {
  seq: number;
  tag: string;
  also: string[];
  id: string;
  time: number;
  data: string;
}

interface RecordPage {
  records: LogRecord[];
  next: number;
  more: boolean;
}

interface HeldTag {
  tag: string;
  time: number;
  records: number;
  bytes: number;
}

interface QueueSize {
  depth: number;
  leased: number;
  delayed: number;
  oldest_age_ms: number;
}

interface WorkflowRow {
  id: string;
  state: string;
  active: number;
  labels: Record<string, string>;
  fair_key: string | null;
  events: string[];
  children: string[];
  until: number | null;
  error: string | null;
  step: string | null;
  halted: boolean;
  limit: string | null;
  restarted_as: string | null;
  version: string | null;
}

interface WorkflowPage {
  workflows: WorkflowRow[];
  cursor: string | null;
}

interface Workflow extends WorkflowRow {
  input: unknown;
  result: unknown;
  cancelled: boolean;
  stop_steps: boolean;
  signals_closed: boolean;
  pending_steps: string[];
  steps_after_cancel: string[];
  untaken_count: number;
  unserved: boolean;
}

interface WorkflowFunction {
  prefix: string;
  url: string;
  concurrency: number;
  call_timeout: number;
  state: string;
  version: string | null;
  share: number | null;
  workflows: number | null;
}

interface Limit {
  prefix: string;
  name: string;
  concurrency: number | null;
  per_second: number | null;
}

interface Schedule {
  prefix: string;
  cron: string;
  time_zone: string;
  input: unknown;
  labels: Record<string, string>;
  fair_key: string | null;
  catch_up: number | null;
  paused: boolean;
  next: number | null;
  last: number | null;
}

interface Quota {
  tenant: string;
  prefixes: string[];
  rate: number | null;
  stored_bytes: number | null;
  usage: { rate: number; stored_bytes: number };
}

interface NodeStatus {
  name: string;
  role: string;
  release: string | null;
  address: string;
  domain: string;
  up: boolean;
  unreachable: boolean;
  leader: boolean;
  learner: boolean;
  draining: boolean;
  disk_full: boolean;
  safe_to_stop: boolean;
  lag: number;
  stored_bytes: number;
  replicas: number;
  primaries: number;
}

interface ShardStatus {
  id: number;
  primary: string | null;
  replicas: string[];
  records: number;
  under_replicated: boolean;
  problem: string;
}

interface ClusterStatus {
  serving: boolean;
  problems: string[];
  upgrade: { waiting_for: string | null } | null;
  tail: number;
  trimmed_before: number;
  held_bytes: number;
  f: number;
  workflows: { running: number; waiting: number; retrying: number } | null;
  nodes: NodeStatus[];
  shards: ShardStatus[];
  quotas: Quota[];
}

/** A call's parameters. Empty ones are left out, and a list repeats its name. */
type Query = Record<string, string | number | boolean | string[] | null | undefined>;

interface PageProps {
  query: Record<string, string | undefined>;
  rights: Rights;
}
