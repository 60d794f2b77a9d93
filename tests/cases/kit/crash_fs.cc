// A file system in memory that knows what is synced. Usage: crashfs MOUNTPOINT MIB SEED. Commands come on
// stdin, one a line, and each gets a line.
//   arm OPS GLOB N ACTION TIMES   the Nth such call gets ACTION (cut, eio, nospc), TIMES times. OPS: r read,
//   w write, s sync, c create, u unlink, n rename, t truncate, a allocate, d folder sync, o open disarm | cut
//   | boot MODE (0 lose all, 1 tear, 2 keep all) | state | size MIB | grep TEXT | trace FILE | spoil GLOB N
//   bad|flip|zero | rot GLOB LEAST | rotat NAME BLOCK | bad | lie
#include <dirent.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstring>
#include <iostream>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <sstream>
#include <vector>
using namespace std;
using Block = shared_ptr<array<char, 4096>>;  // null: allocated, zeros
struct Node {
  bool dir = false;
  uint64_t id, size = 0, dsize = 0;
  string name;
  int opens = 0, links = 0;
  map<uint64_t, Block> cur, dur;
  set<uint64_t> dirty, bad;
  map<string, uint64_t> kids, dkids;
  vector<vector<pair<string, uint64_t>>> pending;
};
map<uint64_t, Node> nodes;
uint64_t next_id = 2, cap, used = 0;
mt19937_64 rng;  // NOLINT(bugprone-random-generator-seed): main seeds it.
bool dead = false, lies = false;
int fd;
FILE* trace;
struct Arm {
  string ops, glob, action;
  long n, times;
};
vector<Arm> arms;
string fired;
int check(char op, const string& name, long a = 0, long b = 0) {
  int e = 0;
  for (auto& m : arms)
    if (m.times > 0 && m.ops.find(op) != string::npos && !fnmatch(m.glob.c_str(), name.c_str(), 0) &&
        --m.n <= 0) {
      --m.times;
      fired = m.action + ":" + op + ":" + name;
      if (m.action == "cut")
        dead = true;
      else
        e = m.action == "nospc" ? ENOSPC : EIO;
    }
  if (trace)
    fprintf(trace, "%.3f %c %s %ld %ld%s\n",
            chrono::duration<double>(chrono::system_clock::now().time_since_epoch()).count(), op,
            name.c_str(), a, b,
            dead ? " CUT"
            : e  ? " FAIL"
                 : ""),
        fflush(trace);
  return e;
}
void reply(uint64_t u, int err, const void* p = nullptr, size_t n = 0) {
  fuse_out_header h{uint32_t(sizeof h + (err ? 0 : n)), -err, u};
  iovec v[2]{{&h, sizeof h}, {(void*)p, err ? 0 : n}};
  (void)!writev(fd, v, 2);
}
fuse_attr attr(Node& n) {
  fuse_attr a{};
  a.ino = n.id;
  a.size = n.size;
  a.blocks = n.cur.size() * 8;
  a.mode = n.dir ? S_IFDIR | 0755 : S_IFREG | 0640;
  a.nlink = n.links;
  a.blksize = 4096;
  return a;
}
fuse_entry_out entry(Node& n) {
  fuse_entry_out e{};
  e.nodeid = n.id;
  e.attr = attr(n);
  return e;
}
void recount() {
  used = 0;
  for (auto& [i, n] : nodes)
    if (n.links || n.opens) used += n.cur.size();
}
void collect() {
  set<uint64_t> named{1};
  for (auto& [i, n] : nodes)
    if (n.dir) {
      for (auto& k : n.kids) named.insert(k.second);
      for (auto& k : n.dkids) named.insert(k.second);
      for (auto& p : n.pending)
        for (auto& k : p) named.insert(k.second);
    }
  erase_if(nodes, [&](auto& p) { return !named.count(p.first) && !p.second.opens; });
  recount();
}
char* own(Node& n, uint64_t b) {
  auto [it, fresh] = n.cur.try_emplace(b);
  used += fresh;
  auto c = make_shared<array<char, 4096>>();
  if (it->second)
    *c = *it->second;
  else
    c->fill(0);
  it->second = c;
  n.dirty.insert(b);
  return c->data();
}
void persist(Node& n, uint64_t b) {
  auto it = n.cur.find(b);
  if (it == n.cur.end())
    n.dur.erase(b);
  else
    n.dur[b] = it->second;
}
void drop(Node& n, uint64_t from, uint64_t to) {
  for (auto it = n.cur.lower_bound(from); it != n.cur.end() && it->first < to;)
    n.dirty.insert(it->first), n.bad.erase(it->first), --used, it = n.cur.erase(it);
}
void resize(Node& n, uint64_t s) {
  if (s < n.size) {
    drop(n, (s + 4095) / 4096, -1);
    if (s % 4096 && n.cur.count(s / 4096)) memset(own(n, s / 4096) + s % 4096, 0, 4096 - s % 4096);
  }
  n.size = s;
}
void change(Node& d, vector<pair<string, uint64_t>> ch) {
  for (auto& [k, v] : ch) {
    if (v)
      d.kids[k] = v, nodes[v].name = k;
    else
      d.kids.erase(k);
  }
  d.pending.push_back(ch);
}
void boot(int mode) {
  for (auto& [i, n] : nodes) {
    n.links = i == 1;
    n.opens = 0;
    int m = mode == 3                ? (rng() % 6 ? 1 : rng() % 3)
            : mode == 1 || mode == 4 ? rng() % 5
            : mode == 0              ? 0
                                     : 1;  // lose, keep, by block, by sector, by sector
    if (n.dir) {
      size_t keep = mode == 0 ? 0 : mode >= 2 ? n.pending.size() : rng() % (n.pending.size() + 1);
      for (size_t j = 0; j < keep; ++j)
        for (auto& [k, v] : n.pending[j])
          if (v)
            n.dkids[k] = v;
          else
            n.dkids.erase(k);
      n.pending.clear();
      n.kids = n.dkids;
      continue;
    }
    uint64_t size = m == 0 ? n.dsize : m == 1 || rng() % 2 ? n.size : n.dsize;
    for (uint64_t b : n.dirty) {
      if (m == 0 || (b * 4096 + 4096 > n.size && size > n.size)) continue;
      if (m == 1 || (m == 2 && rng() % 2)) persist(n, b);
      if (m < 3 || !n.cur.count(b) || !n.cur[b]) continue;
      auto c = make_shared<array<char, 4096>>();
      if (n.dur.count(b) && n.dur[b])
        *c = *n.dur[b];
      else
        c->fill(0);
      for (int s = 0; s < 8; ++s)
        if (rng() % 3) memcpy(c->data() + s * 512, n.cur[b]->data() + s * 512, 512);
      n.dur[b] = c;
    }
    n.cur = n.dur;
    n.size = -1;
    resize(n, size);
    n.dur = n.cur;
    n.dsize = size;
    n.dirty.clear();
  }
  for (auto& [i, n] : nodes)
    for (auto& k : n.kids) nodes[k.second].links = 1, nodes[k.second].name = k.first;
  collect();
  dead = lies = false;
  arms.clear();
}
string content(map<uint64_t, Block>& m) {
  string s;
  for (auto& [b, p] : m)
    if (p) s.append(p->data(), 4096);
  return s;
}
void command(const string& line) {
  istringstream in(line);
  string w, out = "ok";
  in >> w;
  if (w == "arm") {
    Arm a;
    in >> a.ops >> a.glob >> a.n >> a.action >> a.times;
    arms.push_back(a);
    fired = "";
  } else if (w == "disarm")
    arms.clear();
  else if (w == "cut")
    dead = true;
  else if (w == "lie")
    lies = true;
  else if (w == "boot") {
    int m;
    in >> m;
    boot(m);
  } else if (w == "size") {
    in >> cap;
    cap <<= 8;
  } else if (w == "trace") {
    in >> w;
    trace = fopen(w.c_str(), "a");
  } else if (w == "state")
    out = to_string(dead) + " " + to_string(used / 256) + " " + (fired.empty() ? "-" : fired);
  else if (w == "grep") {
    out = "";
    vector<string> ws;
    while (in >> w) ws.push_back(w);
    collect();
    for (auto& [i, n] : nodes)
      if (!n.dir) {
        string a = content(n.cur), b = n.dur == n.cur ? "" : content(n.dur);
        for (auto& t : ws) {
          if (n.links && memmem(a.data(), a.size(), t.data(), t.size()))
            out += t + "@" + n.name + " ";
          else if (!n.links && !n.opens && memmem(a.data(), a.size(), t.data(), t.size()))
            out += t + "@unlinked:" + n.name + " ";
          else if (n.links && memmem(b.data(), b.size(), t.data(), t.size()))
            out += t + "@durable:" + n.name + " ";
        }
      }
  } else if (w == "rot") {
    string g;
    uint64_t least;
    in >> g >> least;
    out = "";  // The last block that was ever written, if it is that far, becomes unreadable, until it is
               // written again.
    for (auto& [i, n] : nodes)
      if (!n.dir && n.links && !fnmatch(g.c_str(), n.name.c_str(), 0))
        for (auto b = n.cur.rbegin(); b != n.cur.rend() && out.empty(); ++b)
          if (b->first >= least && b->second && *b->second != array<char, 4096>{})
            n.bad.insert(b->first), out = "block " + to_string(b->first) + " of " + n.name;
  } else if (w == "rotat") {
    string g;
    uint64_t b;
    in >> g >> b;
    for (auto& [i, n] : nodes)
      if (n.links && n.name == g) n.bad.insert(b);
  } else if (w == "bad") {
    size_t k = 0;
    for (auto& [i, n] : nodes)
      if (n.links) k += n.bad.size();
    out = to_string(k);
  } else if (w == "spoil") {
    string g, how;
    int k;
    in >> g >> k >> how;
    vector<Node*> v;
    out = "";
    for (auto& [i, n] : nodes)
      if (!n.dir && n.links && n.size && !fnmatch(g.c_str(), n.name.c_str(), 0)) v.push_back(&n);
    while (k-- > 0 && !v.empty()) {
      Node& n = *v[rng() % v.size()];
      vector<uint64_t> bs;
      for (auto& [b, p] : n.cur)
        if (p) bs.push_back(b);
      if (bs.empty()) continue;
      uint64_t b = bs[rng() % bs.size()];
      out += n.name + ":" + to_string(b) + " ";
      if (how == "bad") {
        n.bad.insert(b);
        continue;
      }
      char* p = own(n, b);
      if (how == "zero")
        memset(p, 0, 4096);
      else
        p[rng() % min<uint64_t>(4096, n.size - min(n.size - 1, b * 4096))] ^= 16;
      persist(n, b);
      n.dirty.erase(b);
    }
  }
  cout << out << endl;
}
void serve(char* buf) {
  auto* h = (fuse_in_header*)buf;
  char* p = buf + sizeof *h;
  uint64_t u = h->unique;
  int op = h->opcode;
  if (op == FUSE_INIT) {
    fuse_init_out o{};
    o.major = 7;
    o.minor = 31;
    o.max_write = 1 << 20;
    o.max_pages = 256;
    o.flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES | FUSE_PARALLEL_DIROPS;
    o.max_background = 64;
    return reply(u, 0, &o, sizeof o);
  }
  if (op == FUSE_FORGET || op == FUSE_BATCH_FORGET || op == FUSE_INTERRUPT) return;
  auto it = nodes.find(h->nodeid);
  if (op == FUSE_RELEASE && it != nodes.end() && it->second.opens > 0 && !--it->second.opens &&
      !it->second.links)
    collect();
  if (op == FUSE_RELEASE || op == FUSE_RELEASEDIR || op == FUSE_DESTROY) return reply(u, 0);
  if (op == FUSE_FLUSH) return reply(u, ENOSYS);
  if (dead) return reply(u, EIO);
  if (it == nodes.end()) return reply(u, ENOENT);
  Node& n = it->second;
  int e;
  auto done = [&](const void* q = nullptr, size_t s = 0) { reply(u, dead ? EIO : 0, q, s); };
  switch (op) {
    case FUSE_LOOKUP: {
      auto k = n.kids.find(p);
      if (k == n.kids.end()) return reply(u, ENOENT);
      auto o = entry(nodes[k->second]);
      return done(&o, sizeof o);
    }
    case FUSE_SETATTR: {
      auto* s = (fuse_setattr_in*)p;
      if (s->valid & FATTR_SIZE) {
        if ((e = check('t', n.name, s->size))) return reply(u, e);
        resize(n, s->size);
      }
    }
      [[fallthrough]];
    case FUSE_GETATTR: {
      fuse_attr_out o{};
      o.attr = attr(n);
      return done(&o, sizeof o);
    }
    case FUSE_MKDIR:
    case FUSE_CREATE: {
      string name = p + (op == FUSE_MKDIR ? sizeof(fuse_mkdir_in) : sizeof(fuse_create_in));
      if (n.kids.count(name)) return reply(u, EEXIST);
      if ((e = check('c', name))) return reply(u, e);
      Node& k = nodes[next_id];
      k.id = next_id++;
      k.dir = op == FUSE_MKDIR;
      k.links = 1;
      k.opens = !k.dir;
      change(n, {{name, k.id}});
      struct {
        fuse_entry_out e;
        fuse_open_out o;
      } o{entry(k), {}};
      o.o.open_flags = FOPEN_DIRECT_IO;
      return done(&o, k.dir ? sizeof o.e : sizeof o);
    }
    case FUSE_OPEN: {
      if ((e = check('o', n.name))) return reply(u, e);
      fuse_open_out o{};
      o.open_flags = FOPEN_DIRECT_IO;
      ++n.opens;
      return done(&o, sizeof o);
    }
    case FUSE_OPENDIR: {
      fuse_open_out o{};
      return done(&o, sizeof o);
    }
    case FUSE_UNLINK:
    case FUSE_RMDIR: {
      auto k = n.kids.find(p);
      if (k == n.kids.end()) return reply(u, ENOENT);
      if (!nodes[k->second].kids.empty()) return reply(u, ENOTEMPTY);
      if ((e = check('u', p))) return reply(u, e);
      nodes[k->second].links = 0;
      change(n, {{p, 0}});
      recount();
      return done();
    }
    case FUSE_RENAME:
    case FUSE_RENAME2: {
      auto* r = (fuse_rename2_in*)p;
      int flags = op == FUSE_RENAME2 ? r->flags : 0;
      char* a = p + (op == FUSE_RENAME2 ? sizeof *r : sizeof(fuse_rename_in));
      char* b = a + strlen(a) + 1;
      Node& to = nodes[r->newdir];
      if (!n.kids.count(a)) return reply(u, ENOENT);
      uint64_t x = n.kids[a], y = to.kids.count(b) ? to.kids[b] : 0;
      if (flags == 2 && !y) return reply(u, ENOENT);
      if ((e = check('n', b))) return reply(u, e);
      if (y && flags != 2) nodes[y].links = 0;
      if (&to == &n)
        change(n, {{a, flags == 2 ? y : 0}, {b, x}});
      else
        change(n, {{a, 0}}), change(to, {{b, x}});
      recount();
      return done();
    }
    case FUSE_READ: {
      auto* r = (fuse_read_in*)p;
      if ((e = check('r', n.name, r->offset, r->size))) return reply(u, e);
      size_t s = r->offset >= n.size ? 0 : min<uint64_t>(r->size, n.size - r->offset);
      string o(s, 0);
      for (size_t at = 0; at < s;) {
        uint64_t b = (r->offset + at) / 4096, off = (r->offset + at) % 4096,
                 k = min<uint64_t>(4096 - off, s - at);
        if (n.bad.count(b)) return reply(u, EIO);
        auto c = n.cur.find(b);
        if (c != n.cur.end() && c->second) memcpy(&o[at], c->second->data() + off, k);
        at += k;
      }
      return done(o.data(), s);
    }
    case FUSE_WRITE: {
      auto* w = (fuse_write_in*)p;
      char* d = p + sizeof *w;
      bool sync = w->flags & O_DSYNC;
      e = check('w', n.name, w->offset, w->size);
      uint64_t first = w->offset / 4096, last = (w->offset + w->size - 1) / 4096, need = 0;
      for (uint64_t b = first; b <= last; ++b) need += !n.cur.count(b);
      if (e == ENOSPC || (need && used + need > cap)) return reply(u, ENOSPC);
      if (e && rng() % 2) return reply(u, e);  // Or it fails after it has reached the cache.
      for (size_t at = 0; at < w->size;) {
        uint64_t b = (w->offset + at) / 4096, off = (w->offset + at) % 4096,
                 k = min<uint64_t>(4096 - off, w->size - at);
        memcpy(own(n, b) + off, d + at, k);
        if (k == 4096) n.bad.erase(b);
        at += k;
      }
      n.size = max<uint64_t>(n.size, w->offset + w->size);
      if (e && sync && rng() % 2)
        for (uint64_t b = first; b <= last; ++b) n.dirty.erase(b);  // As a failed sync.
      if (e) return reply(u, e);
      if (sync && !dead && !lies) {
        for (uint64_t b = first; b <= last; ++b) persist(n, b), n.dirty.erase(b);
        n.dsize = max<uint64_t>(n.dsize, w->offset + w->size);
      }
      fuse_write_out o{w->size, 0};
      return done(&o, sizeof o);
    }
    case FUSE_FSYNC:
      if ((e = check('s', n.name))) {
        erase_if(n.dirty, [&](uint64_t b) { return n.cur.count(b) && n.cur[b]; });
        return reply(u, e);
      }  // As Linux: the pages count as clean.
      if (!dead && !lies) {
        for (uint64_t b : n.dirty) persist(n, b);
        n.dirty.clear();
        n.dsize = n.size;
      }
      return done();
    case FUSE_FSYNCDIR:
      if ((e = check('d', "folder"))) return reply(u, e);
      if (!dead && !lies && !n.pending.empty()) n.dkids = n.kids, n.pending.clear(), collect();
      return done();
    case FUSE_FALLOCATE: {
      auto* f = (fuse_fallocate_in*)p;
      if ((e = check('a', n.name, f->mode, f->length))) return reply(u, e);
      if (f->mode & FALLOC_FL_PUNCH_HOLE) {
        drop(n, (f->offset + 4095) / 4096, (f->offset + f->length) / 4096);
        return done();
      }
      uint64_t need = 0, end = (f->offset + f->length + 4095) / 4096;
      for (uint64_t b = f->offset / 4096; b < end; ++b) need += !n.cur.count(b);
      if (need && used + need > cap) return reply(u, ENOSPC);
      for (uint64_t b = f->offset / 4096; b < end; ++b)
        if (n.cur.try_emplace(b).second) ++used, n.dirty.insert(b);
      if (!(f->mode & FALLOC_FL_KEEP_SIZE)) n.size = max<uint64_t>(n.size, f->offset + f->length);
      return done();
    }
    case FUSE_STATFS: {
      fuse_statfs_out o{};
      o.st.blocks = cap;
      o.st.bfree = o.st.bavail = cap - min(cap, used);
      o.st.bsize = o.st.frsize = 4096;
      o.st.namelen = 255;
      o.st.files = o.st.ffree = 1 << 20;
      return done(&o, sizeof o);
    }
    case FUSE_READDIR: {
      auto* r = (fuse_read_in*)p;
      string o;
      map<uint64_t, string> by;
      for (auto& k : n.kids)
        if (k.second > r->offset) by[k.second] = k.first;
      for (auto& [id, name] : by) {
        size_t s = FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
        if (o.size() + s > r->size) break;
        string x(s, 0);
        auto* d = (fuse_dirent*)x.data();
        d->ino = d->off = id;
        d->namelen = name.size();
        d->type = nodes[id].dir ? DT_DIR : DT_REG;
        memcpy(d->name, name.data(), name.size());
        o += x;
      }
      return done(o.data(), o.size());
    }
    default:
      return reply(u, ENOSYS);
  }
}
int main(int, char** argv) {
  cap = atol(argv[2]) << 8;
  rng.seed(atol(argv[3]));
  nodes[1].id = 1;
  nodes[1].dir = true;
  nodes[1].links = 1;
  fd = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  string o = "fd=" + to_string(fd) + ",rootmode=40000,user_id=0,group_id=0";
  if (fd < 0 || mount("crashfs", argv[1], "fuse", 0, o.c_str())) return perror("mount"), 1;
  cout << "ready" << endl;
  vector<char> buf((1 << 20) + 8192);
  string lines;
  for (pollfd p[2]{{fd, POLLIN, 0}, {0, POLLIN, 0}}; poll(p, 2, -1) > 0;) {
    if (p[0].revents) {
      if (read(fd, buf.data(), buf.size()) > 0)
        serve(buf.data());
      else if (errno == ENODEV)
        return 0;
    }
    if (p[1].revents) {
      char c[65536];
      ssize_t k = read(0, c, sizeof c);
      if (k <= 0) return 0;
      lines.append(c, k);
      for (size_t at; (at = lines.find('\n')) != string::npos; lines.erase(0, at + 1))
        command(lines.substr(0, at));
    }
  }
}
