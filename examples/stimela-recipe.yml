# Make the cabs with `skyfacet cabs > skyfacet-cabs.yml`, and then:
#
#     stimela run skyfacet-cabs.yml stimela-recipe.yml ms=obs.ms size=1024 scale=2asec

image-and-predict:
  info: Clean a Measurement Set, and write its model's visibilities to MODEL_DATA.
  inputs:
    ms: { dtype: MS, required: true }
    size: { dtype: int, required: true }
    scale: { dtype: str, required: true }
  steps:
    image:
      cab: skyfacet.invert
      params:
        names: ["{recipe.ms}"]
        size: =recipe.size
        scale: =recipe.scale
        weight: briggs:0
        niter: 1000
        nmiter: 2
        no-negative: true
        output: sky.fits
    predict:
      cab: skyfacet.predict
      params:
        name: "{recipe.ms}"
        model: sky-model.fits
        to-ms: ["{recipe.ms}"]
