"""Builds the Python package. CMake compiles its extension module, with the library linked in."""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = Path(__file__).resolve().parent


def read_version() -> str:
    match = re.search(r"project\(crpc VERSION (\S+)", (SOURCE_DIRECTORY / "CMakeLists.txt").read_text())
    if match is None:
        raise RuntimeError("CMakeLists.txt has no project(crpc VERSION ...) command")
    return match[1]


class CMakeBuild(build_ext):
    def build_extension(self, extension: Extension) -> None:
        build_directory = Path(self.build_temp).resolve()
        subprocess.run(["cmake", "--fresh", "-S", str(SOURCE_DIRECTORY), "-B", str(build_directory),
                        "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release", "-DCRPC_BUILD_PYTHON=ON",
                        "-DCRPC_BUILD_PROGRAMS=OFF", "-DCRPC_BUILD_TESTS=OFF",
                        f"-DPython_EXECUTABLE={sys.executable}",
                        # pip installs pybind11's CMake package under a directory of sys.path.
                        f"-Dpybind11_ROOT={';'.join(sys.path)}"], check=True)
        job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL") or str(len(os.sched_getaffinity(0)))
        subprocess.run(["cmake", "--build", str(build_directory), "--target", "crpc_python",
                        "--parallel", job_count], check=True)
        output_path = Path(self.get_ext_fullpath(extension.name))  # type: ignore[no-untyped-call]
        output_path.parent.mkdir(parents=True, exist_ok=True)
        self.copy_file(str(build_directory / "python" / "crpc" / output_path.name), str(output_path))


setup(
    version=read_version(),
    packages=["crpc"],
    package_dir={"": "bindings/python"},
    package_data={"crpc": ["py.typed", "*.pyi"]},
    ext_modules=[Extension("crpc._native", sources=[])],
    cmdclass={"build_ext": CMakeBuild},
)
