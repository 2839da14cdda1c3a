package mount

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// kernelCacheTimeout exceeds the life of any mount.
	kernelCacheTimeout             = 100 * 365 * 24 * time.Hour
	firstRetryDelay, maxRetryDelay = 250 * time.Millisecond, 4 * time.Second
	// The log receives maxLogBurst errors at once, and then one a second.
	maxLogBurst = 100
	// blockBytes and maxNameBytes are what statfs reports.
	blockBytes, maxNameBytes = 4096, 255
)

// fileSystem answers the kernel's requests. The embedded default answers ENOSYS, after which the kernel handles
// locks and lseek by itself. It refuses every write, since the mount is read-only.
type fileSystem struct {
	fuse.RawFileSystem
	ctx    context.Context
	config Config
	owner  fuse.Owner
	// startUnix is the modification time of every directory.
	startUnix  int64
	nodes      *nodeTable
	logLimiter *rate.Limiter
	// canSkipOpen is set before the first request.
	canSkipOpen bool
	// listings maps the handle of each open directory to its *listing.
	listings   sync.Map
	lastHandle atomic.Uint64
}

// listing is an open directory.
type listing struct {
	mutex sync.Mutex
	// isListed is set by the first request that the kernel cannot answer from its cache.
	isListed bool
	children []fs.DirEntry
}

func newFileSystem(ctx context.Context, config Config) *fileSystem {
	return &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), ctx: ctx, config: config, startUnix: time.Now().Unix(),
		owner: fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}, logLimiter: rate.NewLimiter(1, maxLogBurst),
		nodes: newNodeTable(),
	}
}

func (f *fileSystem) Init(server *fuse.Server) {
	f.canSkipOpen = server.KernelSettings().Flags&fuse.CAP_NO_OPEN_SUPPORT != 0
}

// runRequest repeats request during an outage, and converts its error. Any signal to the caller closes interrupt,
// but only a fatal one ends that wait: programs do not expect EINTR from a disk, and take it for absence.
func (f *fileSystem) runRequest(interrupt <-chan struct{}, header *fuse.InHeader, name string, timeout time.Duration, request func() error) fuse.Status {
	deadline := time.Now().Add(timeout)
	for retryCount := 0; ; retryCount++ {
		err := request()
		if err == nil {
			return fuse.OK
		}
		isOutage := errors.Is(err, client.ErrUnavailable) || download.MayBeOutage(err)
		if !isOutage || errors.Is(err, client.ErrUnconfirmed) || time.Now().After(deadline) {
			if f.ctx.Err() == nil && f.logLimiter.Allow() {
				f.config.Logger.Error("returning an I/O error", "name", name, "error", err)
			}
			return fuse.EIO
		}
		delay := min(backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount), time.Until(deadline))
		if status := waitForRetry(f.ctx, interrupt, header.Pid, delay); !status.Ok() {
			return status
		}
	}
}

// getNameTimeout returns the timeout of a lookup or a listing.
func (f *fileSystem) getNameTimeout() time.Duration {
	if f.config.WaitsForNames {
		return math.MaxInt64
	}
	return f.config.OutageTimeout
}

// Lookup finds a retired file or directory too, though no listing has it, so that the error comes from reading it.
// Programs take any failure of stat for absence, and Zarr then returns zeros for the chunk.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, baseName string, out *fuse.EntryOut) fuse.Status {
	name := path.Join(f.nodes.get(header.NodeId).name, baseName)
	return f.runRequest(interrupt, header, name, f.getNameTimeout(), func() error {
		info, err := f.config.Snapshot.Stat(name)
		switch retired, isRetired := errors.AsType[*client.RetiredError](err); {
		case err == nil:
			f.addEntry(newNode(name, info), out)
		case isRetired && retired.File.Path == path.Join(f.config.Directory, name):
			f.addEntry(&node{name, retired.File}, out)
		case isRetired:
			f.addEntry(&node{name: name}, out)
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrInvalid):
			out.SetEntryTimeout(kernelCacheTimeout) // Without a node ID, this is an ENOENT that the kernel caches.
		default:
			return err
		}
		return nil
	})
}

func newNode(name string, info fs.FileInfo) *node { return &node{name, info.Sys().(client.File)} }

func (f *fileSystem) addEntry(added *node, out *fuse.EntryOut) {
	out.NodeId = f.nodes.add(added)
	out.Attr = f.buildAttributes(out.NodeId, added)
	out.SetEntryTimeout(kernelCacheTimeout)
	out.SetAttrTimeout(kernelCacheTimeout)
}

// buildAttributes gives a directory one link, which tells find that its number of subdirectories is unknown.
// Blocks covers the size, or tar and cp would take the file for a sparse one.
func (f *fileSystem) buildAttributes(nodeID uint64, described *node) fuse.Attr {
	mode, modified, size := uint32(syscall.S_IFREG|0o444), uint64(described.file.Modified.Unix()), uint64(described.computeSize())
	if described.isDirectory() {
		mode, modified = syscall.S_IFDIR|0o555, uint64(f.startUnix)
	}
	return fuse.Attr{
		Ino: nodeID, Mode: mode, Nlink: 1, Owner: f.owner, Size: size, Blocks: (size + 511) / 512,
		Atime: modified, Mtime: modified, Ctime: modified,
	}
}

func (f *fileSystem) Forget(nodeID, lookupCount uint64) { f.nodes.forget(nodeID, lookupCount) }

func (f *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = f.buildAttributes(input.NodeId, f.nodes.get(input.NodeId))
	out.SetTimeout(kernelCacheTimeout)
	return fuse.OK
}

func (f *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: blockBytes, Frsize: blockBytes, NameLen: maxNameBytes}
	return fuse.OK
}

// Open tells the kernel to open and close files without a request, so that a cached file costs none at all.
func (f *fileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.canSkipOpen {
		return fuse.ENOSYS
	}
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	return fuse.OK
}

// Flush tells the kernel to send no further one. The default answers OK, so every close would wait for this process.
func (f *fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read returns all of the range or an error. The kernel would take a short result for the end of the file.
func (f *fileSystem) Read(interrupt <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	opened := f.nodes.get(input.NodeId)
	buffer = buffer[:max(0, min(int64(input.Size), opened.file.Size-int64(input.Offset)))]
	status := f.runRequest(interrupt, &input.InHeader, opened.name, f.config.OutageTimeout, func() error {
		_, err := f.config.Cache.ReadAt(f.ctx, opened.file, buffer, int64(input.Offset))
		return err
	})
	if !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(buffer), fuse.OK
}

func (f *fileSystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh, out.OpenFlags = f.lastHandle.Add(1), fuse.FOPEN_CACHE_DIR|fuse.FOPEN_KEEP_CACHE
	f.listings.Store(out.Fh, new(listing))
	return fuse.OK
}

func (f *fileSystem) ReleaseDir(input *fuse.ReleaseIn) { f.listings.Delete(input.Fh) }

// ReadDirPlus returns the attributes with the names. The kernel sends no plain READDIR to a file system that has it.
func (f *fileSystem) ReadDirPlus(interrupt <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	value, _ := f.listings.Load(input.Fh)
	open, name := value.(*listing), f.nodes.get(input.NodeId).name
	open.mutex.Lock()
	defer open.mutex.Unlock()
	if !open.isListed {
		status := f.runRequest(interrupt, &input.InHeader, name, f.getNameTimeout(), func() (err error) {
			open.children, err = f.config.Snapshot.ReadDir(name)
			return err
		})
		if open.isListed = status.Ok(); !open.isListed {
			return status
		}
	}
	dotNames := []string{".", ".."} // They are the first entries, and count as no lookup.
	for out.Offset < uint64(len(dotNames)) {
		dotName := dotNames[out.Offset]
		if out.AddDirLookupEntry(fuse.DirEntry{Name: dotName, Mode: syscall.S_IFDIR, Ino: f.nodes.findID(path.Join(name, dotName))}) == nil {
			return fuse.OK
		}
	}
	for _, child := range open.children[min(out.Offset-uint64(len(dotNames)), uint64(len(open.children))):] {
		info, _ := child.Info() // An entry of a snapshot is its own FileInfo.
		var entry fuse.EntryOut
		f.addEntry(newNode(path.Join(name, child.Name()), info), &entry)
		slot := out.AddDirLookupEntry(fuse.DirEntry{Name: child.Name(), Mode: entry.Mode, Ino: entry.NodeId})
		if slot == nil {
			f.nodes.forget(entry.NodeId, 1)
			break
		}
		*slot = entry
	}
	return fuse.OK
}
