package objectstore

import (
	"crypto/sha256"
	"errors"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// fillFile passes file to fill, and then to writes. After an error it closes file, which the caller deletes.
func fillFile(writes backend.Writer, open func(string) (backend.File, error), name string, fill func(backend.File) error) error {
	file, err := open(name)
	if err != nil {
		return err
	}
	if err := fill(file); err != nil {
		_ = file.Close() // Its contents are not needed.
		return err
	}
	writes.Keep(file)
	return nil
}

func writeFile(writes backend.Writer, name string, data []byte) error {
	return fillFile(writes, writes.Create, name, func(file backend.File) error {
		_, err := file.Write(data)
		return err
	})
}

func writeTree(writes backend.Writer, name string, data io.Reader, size int64) (id content.ID, err error) {
	err = fillFile(writes, writes.Create, name, func(file backend.File) error {
		id, err = content.BuildTree(file, data, size)
		return err
	})
	return id, err
}

func writeSmall(writes backend.Writer, staged stagedObject, source io.Reader) error {
	buffer := smallBufferPool.Get().(*[maxTreelessSize]byte)
	defer smallBufferPool.Put(buffer)
	data := buffer[:staged.object.Size]
	if _, err := io.ReadFull(source, data); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	if err := staged.compare(content.DescribeBytes(data)); err != nil {
		return err
	}
	return writeFile(writes, staged.dataPath, data)
}

func writeLarge(writes backend.Writer, staged stagedObject, source io.Reader) error {
	open := writes.Create
	if staged.isRestored {
		open = writes.Overwrite
	}
	writer, unregister := registerPartWriter(staged.dataPath)
	defer unregister()
	return fillFile(writes, open, staged.dataPath, func(file backend.File) error {
		writer.file = file
		return fillFile(writes, writes.Create, staged.treePath, func(tree backend.File) error {
			sha256Hash := sha256.New()
			id, err := content.BuildTree(tree, io.TeeReader(source, io.MultiWriter(writer, sha256Hash)), staged.object.Size)
			if err != nil {
				return err
			}
			return staged.compare(content.Object{ID: id, SHA256: [32]byte(sha256Hash.Sum(nil)), Size: staged.object.Size})
		})
	})
}

func (o stagedObject) compare(actual content.Object) error {
	if o.source != nil {
		o.object.SHA256 = actual.SHA256
	}
	return compareObjects(actual, o.object)
}
