# Builds the wheel and the image for a tag such as v0.1.0, and publishes both.
#
# This workflow has not been run yet. Before the first release, make this repository a trusted publisher of
# `reweave-engine` on PyPI, with the environment `pypi`.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  wheel:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      # In a container with an old C library, so that the wheel runs on old systems too.
      - uses: PyO3/maturin-action@v1
        with:
          manylinux: "2_28"
          args: --release --strip --out dist
      - name: Try the wheel
        run: |
          python3 -m venv trial
          trial/bin/pip install dist/*.whl
          trial/bin/python -c "import reweave; assert 'v' + reweave.__version__ == '$GITHUB_REF_NAME'"
          trial/bin/python -c "import reweave; assert reweave.sql('SELECT 1').num_rows == 1"
      - uses: actions/upload-artifact@v4
        with:
          name: wheel
          path: dist

  publish-wheel:
    needs: wheel
    runs-on: ubuntu-24.04
    environment: pypi
    permissions:
      id-token: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: wheel
          path: dist
      - uses: pypa/gh-action-pypi-publish@release/v1

  publish-image:
    needs: wheel
    runs-on: ubuntu-24.04
    permissions:
      contents: read
      packages: write
    steps:
      - uses: actions/checkout@v4
      - uses: docker/login-action@v3
        with:
          registry: ghcr.io
          username: ${{ github.actor }}
          password: ${{ secrets.GITHUB_TOKEN }}
      - name: Build and push
        run: |
          image="ghcr.io/${GITHUB_REPOSITORY,,}:${GITHUB_REF_NAME#v}"
          docker build --file deploy/Dockerfile --tag "$image" .
          docker push "$image"
