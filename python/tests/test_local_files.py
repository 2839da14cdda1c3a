"""The local paths and the options that a caller passes."""

import os
import stat
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import fsspec
from fixtures import publish_files, run_publisher_command, write_files

CONTENTS = {"README": b"archive", "results.csv": b"1,2"}


class LocalFileTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        publish_files("local", CONTENTS)
        publish_files("sole", {"README": b"archive", "deep/results.csv": b"1,2"})
        publish_files("\u00e9t\u00e9", CONTENTS)

    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.root = Path(directory.name)
        self.fs = fsspec.filesystem("mirrormesh")
        (self.root / "scratch/project").mkdir(parents=True)
        (self.root / "link").symlink_to("scratch/project")

    def test_get_follows_a_link_before_its_parent(self) -> None:
        for name, source in {"tree": "local/", "list": [f"local/{name}" for name in CONTENTS]}.items():
            write_files(self.root / name, {"README": b"own"})
            self.fs.get(source, f"{self.root}/link/../{name}/", recursive=name == "tree")
            self.assertEqual((self.root / name / "README").read_bytes(), b"own")
            self.assertEqual((self.root / "scratch" / name / "README").read_bytes(), b"archive")

    def test_archive_option_follows_a_link_before_its_parent(self) -> None:
        (self.root / "scratch/archive.json").symlink_to(os.path.abspath(os.environ["MIRRORMESH_ARCHIVE"]))
        fs = fsspec.filesystem("mirrormesh", archive=self.root / "link/../archive.json")
        self.assertEqual(fs.cat_file("local/README"), b"archive")

    def test_get_applies_a_umask_that_is_set_after_the_first_request(self) -> None:
        self.addCleanup(os.umask, os.umask(0o077))
        self.fs.get("local/", f"{self.root}/private", recursive=True)
        self.assertEqual(stat.S_IMODE((self.root / "private/README").stat().st_mode), 0o600)

    def test_get_saves_a_directory_whose_name_the_bridge_cannot_encode(self) -> None:
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(self.root / "scratch")
        with mock.patch("mirrormesh._get.os.fsencode", lambda path: os.fspath(path).encode("latin-1")):
            self.fs.get("\u00e9t\u00e9", str(self.root), recursive=True)
        self.assertEqual((self.root / "\u00e9t\u00e9/README").read_bytes(), b"archive")

    def test_get_with_a_callback_keeps_the_name_of_a_top_level_directory(self) -> None:
        write_files(self.root, {"README": b"own"})
        self.fs.get("local", str(self.root), recursive=True, callback=fsspec.Callback())
        self.assertEqual((self.root / "README").read_bytes(), b"own")
        self.assertEqual((self.root / "local/README").read_bytes(), b"archive")

    def test_get_with_maxdepth_keeps_the_name_of_a_sole_file(self) -> None:
        self.fs.get("sole", str(self.root), recursive=True, maxdepth=1)
        self.assertEqual((self.root / "sole/README").read_bytes(), b"archive")
        self.assertFalse((self.root / "sole/deep").exists())

    def test_get_saves_a_top_level_file_into_a_directory(self) -> None:
        run_publisher_command("publish", __file__, "--as", "LICENSE", "--replace")
        for source in ("LICENSE", "LICENS*"):
            fsspec.filesystem("mirrormesh").get(source, f"{self.root}/{source}s/")
            self.assertTrue((self.root / f"{source}s/LICENSE").is_file())

    def test_url_whose_path_has_two_colons_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "splits"):
            fsspec.open_files(["mirrormesh://local/README", "mirrormesh://local/README::ABL1"])

    def test_unknown_storage_option_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "epochs"):
            fsspec.open("mirrormesh://local/README", epochs=1)
        with self.assertRaisesRegex(ValueError, "version"):
            fsspec.open("simplecache::mirrormesh://local/README", mirrormesh={"version": "local/v1"})
        fsspec.filesystem("mirrormesh", skip_instance_cache=True, use_listings_cache=False, asynchronous=False)
