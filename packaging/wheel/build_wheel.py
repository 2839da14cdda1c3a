"""Builds the wheel of one platform from python/mirrormesh and a binary, with only the standard library."""

import argparse
import base64
import hashlib
import re
import stat
import zipfile
from pathlib import Path

TEMPLATE_DIRECTORY = Path(__file__).resolve().parent
PACKAGE_DIRECTORY = TEMPLATE_DIRECTORY.parents[1] / "python" / "mirrormesh"

# The Linux binaries are static, so they run with either C library. Go requires macOS 12.
PLATFORM_TAGS = {
    "linux/amd64": "manylinux2014_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux2014_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
    "windows/amd64": "win_amd64",
    "windows/arm64": "win_arm64",
}


def convert_version(version: str) -> str:
    """Convert the output of `git describe` to PEP 440. An untagged build sorts before every release."""
    release, suffix = "0", version
    if match := re.fullmatch(r"v(\d+(?:\.\d+)*)(?:-(rc)\.?(\d+))?(.*)", version):
        *release_parts, suffix = match.groups("")
        release = "".join(release_parts)
    local_version = ".".join(re.findall(r"[a-z0-9]+", suffix.lower()))
    return f"{release}+{local_version}" if local_version else release


def add_member(wheel: zipfile.ZipFile, name: str, data: bytes, mode: int = 0o644) -> str:
    """Write one member with a fixed timestamp, and return its line of RECORD."""
    member = zipfile.ZipInfo(name)
    member.external_attr = (stat.S_IFREG | mode) << 16
    wheel.writestr(member, data, zipfile.ZIP_DEFLATED)
    digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")
    return f"{name},sha256={digest},{len(data)}\n"


def build_wheel(version: str, platform: str, binary: Path, output_directory: Path) -> None:
    """Write the wheel of platform, which is OS/ARCHITECTURE in Go's names, to output_directory."""
    version = convert_version(version)
    metadata_directory = f"mirrormesh-{version}.dist-info"
    tag_lines = "".join(f"Tag: py3-none-{tag}\n" for tag in PLATFORM_TAGS[platform].split("."))
    metadata_files = {
        "METADATA": (TEMPLATE_DIRECTORY / "METADATA").read_text().replace("@VERSION@", version),
        "WHEEL": f"Wheel-Version: 1.0\nGenerator: mirrormesh\nRoot-Is-Purelib: false\n{tag_lines}",
        "entry_points.txt": (TEMPLATE_DIRECTORY / "entry_points.txt").read_text(),
    }
    binary_name = "mirrormesh.exe" if platform.startswith("windows/") else "mirrormesh"
    wheel_path = output_directory / f"mirrormesh-{version}-py3-none-{PLATFORM_TAGS[platform]}.whl"
    with zipfile.ZipFile(wheel_path, "w") as wheel:
        record = add_member(wheel, f"mirrormesh/{binary_name}", binary.read_bytes(), 0o755)
        for source in [*sorted(PACKAGE_DIRECTORY.glob("*.py")), PACKAGE_DIRECTORY / "py.typed"]:
            record += add_member(wheel, f"mirrormesh/{source.name}", source.read_bytes())
        for name, text in metadata_files.items():
            record += add_member(wheel, f"{metadata_directory}/{name}", text.encode())
        record += f"{metadata_directory}/RECORD,,\n"
        add_member(wheel, f"{metadata_directory}/RECORD", record.encode())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version")
    parser.add_argument("platform")
    parser.add_argument("binary", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    if arguments.platform in PLATFORM_TAGS:
        build_wheel(**vars(arguments))
    else:
        print(f"no wheel: platform={arguments.platform} has no wheel tag")
