"""An archive after a recovery. Its first generation has the file "table/a", and the second is the newest."""

import pickle
import unittest

import fsspec
from fixtures import publish_files

from mirrormesh import RetiredError

GENERATION_EPOCH_COUNT = 10**12


class GenerationTest(unittest.TestCase):
    def test_both_generations_are_readable(self) -> None:
        publish_files("table", {"a": b"second"})
        fs = pickle.loads(pickle.dumps(fsspec.filesystem("mirrormesh")))
        self.assertEqual((fs.epoch // GENERATION_EPOCH_COUNT, fs.cat_file("table/a")), (1, b"second"))
        self.assertEqual(fsspec.AbstractFileSystem.from_json(fs.to_json()).epoch, fs.epoch)
        self.assertEqual(fsspec.filesystem("mirrormesh", epoch=GENERATION_EPOCH_COUNT).cat_file("table/a"), b"first")

    def test_skipped_epoch_has_no_absent_file(self) -> None:
        fs = fsspec.filesystem("mirrormesh", epoch=GENERATION_EPOCH_COUNT - 1)
        for read in (fs.cat_file, fs.exists, fs.ls):
            for path in ("table/a", "absent"):
                self.assertRaisesRegex(RetiredError, "recovery", read, path)
