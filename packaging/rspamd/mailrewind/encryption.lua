-- Encrypts with the key that the scanners and the storage nodes share.
--
-- luacheck: read globals rspamd_config rspamd_paths

local rspamd_logger = require 'rspamd_logger'
local rspamd_secretbox = require 'rspamd_cryptobox_secretbox'
local rspamd_util = require 'rspamd_util'

local KEY_PATH = rspamd_paths.LOCAL_CONFDIR .. '/mailrewind.key'
local MIN_KEY_LENGTH = 16
local BYTE_ORDER_MARK = '\239\187\191'
local FORMAT_VERSION = '\1'

-- Returns a secretbox for the key in KEY_PATH, or nil and an error message.
local function load_secretbox()
  local file, open_error = io.open(KEY_PATH, 'rb')
  if not file then
    return nil, open_error
  end
  local key = (file:read('*a') or ''):gsub(BYTE_ORDER_MARK, ''):match('^%s*([!-~]+)%s*$')
  file:close()
  if not key or #key < MIN_KEY_LENGTH then
    return nil, string.format('%s must hold one word of at least %d ASCII characters', KEY_PATH, MIN_KEY_LENGTH)
  end
  return rspamd_secretbox.create(key)
end

local secretbox, key_error = load_secretbox()
if not secretbox then
  rspamd_logger.errx(rspamd_config, 'mailrewind.lua writes no scan records: %s', key_error)
end

local function encrypt_bytes(plaintext, line_length)
  local ciphertext, nonce = secretbox:encrypt(plaintext)
  local encrypted = FORMAT_VERSION .. tostring(nonce) .. tostring(ciphertext)
  return tostring(rspamd_util.encode_base64(encrypted, line_length))
end

return {
  has_key = secretbox ~= nil,
  encrypt_bytes = encrypt_bytes,
}
